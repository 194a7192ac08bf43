// Reverse-time migration, with the source's wavefield kept in stored frames. Each shot is modelled
// and recorded, and the record is then sent back in time. rtm_omp.cpp is the same with OpenMP.
// Usage: rtm [SIZE [TIME_STEPS [SHOTS [STEPS_PER_FRAME]]]]

#include <bellows/bellows.hpp>
#include <string>

#include "acoustic.hpp"

using bellows::Index;

struct Globals {
  Index shot = 0;
  Index step = 0;
};
using Tile = bellows::Tile<Globals>;

template <class Value>
acoustic::Cells<Value> cells(const bellows::View<Value>& view) {
  return {view.data(), view.box().lower, view.stride(1), view.stride(2)};
}

struct Migration {
  acoustic::Survey survey;
  bellows::Program<Globals> program{{.extent = {survey.size, survey.size, survey.size}}};
  bellows::Field<float> now = program.field<float>("now");
  bellows::Field<float> before = program.field<float>("before");
  bellows::Field<float> model = program.field<float>("model");
  bellows::Field<float> image = program.field<float>("image");
  bellows::Frames<float> past = program.frames<float>("past", survey.frames());
  // The samples of a tile's receivers, step by step.
  bellows::TileList<float> traces = program.tile_list<float>("traces");
  bellows::TileList<float> muted = program.tile_list<float>("muted");
  bellows::Reduction<std::int64_t> checksum = program.sum<std::int64_t>("checksum");

  bellows::PhaseBuilder<Globals> time_step(const char* name) {
    auto phase = program.phase(name);
    phase.reads(now, {.depth = acoustic::kReach}).reads(model).updates(before).swaps(now, before);
    return phase.any_box();
  }

  bellows::View<float> propagate(Tile& tile) const {
    const auto next = tile.write(before);
    step(survey, tile.box(), cells(tile.read(model)), cells(tile.read(now)), cells(next));
    return next;
  }

  void go_forward(Tile& tile) const {
    const auto next = propagate(tile);
    const auto [x, y, z] = survey.source(tile.globals().shot);
    if (tile.box().contains(x, y, z)) next(x, y, z) += survey.wavelet(tile.globals().step);
    for (const auto& [i, j, k] : survey.receivers(tile.box()))
      tile.append(traces, next(i, j, k), j * survey.size + i);
  }

  void mute(Tile& tile) const {
    const auto receivers = survey.receivers(tile.box());
    const float* sample = tile.read(traces).data();
    const auto out = tile.write(muted);
    for (Index step = 0; step < survey.steps; ++step) {
      for (const auto& at : receivers)
        out.push_back(*sample++ * survey.mute(tile.globals().shot, at, step));
    }
  }

  void go_back(Tile& tile) const {
    const auto next = propagate(tile);
    const auto receivers = survey.receivers(tile.whole());
    const float* sample = tile.read(muted).data() + tile.globals().step * receivers.size();
    for (const auto& [i, j, k] : receivers) {
      if (tile.box().contains(i, j, k)) next(i, j, k) += *sample;
      ++sample;
    }
  }

  bellows::Phase forward =
      time_step("forward").appends(traces).kernel([this](Tile& tile) { go_forward(tile); });
  bellows::Phase store = time_step("store").appends(traces).stores(past).kernel([this](Tile& tile) {
    go_forward(tile);
    acoustic::copy(tile.box(), cells(tile.read(before)), cells(tile.write(past)));
  });
  bellows::Phase turn =
      program.phase("turn").reads(traces).writes(now, before, muted).kernel([this](Tile& tile) {
        mute(tile);
      });
  bellows::Phase backward =
      time_step("backward").reads(muted).kernel([this](Tile& tile) { go_back(tile); });
  bellows::Phase correlate =
      time_step("correlate").reads(muted).loads(past).updates(image).kernel([this](Tile& tile) {
        go_back(tile);
        acoustic::correlate(tile.box(), cells(tile.read(past)), cells(tile.read(before)),
                            cells(tile.write(image)));
      });
  bellows::Phase end_shot = program.phase("end shot")
                                .writes(now, before, traces)
                                .reads(image)
                                .reduces(checksum)
                                .kernel([this](Tile& tile) {
                                  const std::uint64_t sum =
                                      acoustic::checksum(tile.box(), cells(tile.read(image)));
                                  tile.reduce(checksum, static_cast<std::int64_t>(sum));
                                });

  bool migrate_shot(bellows::Loop<Globals>& loop) const {
    Globals& at = loop.globals();
    const Index every = survey.steps_per_frame;
    for (at.step = 0; at.step < survey.steps; ++at.step)
      at.step % every == 0 ? loop.run(store, at.step / every) : loop.run(forward);
    loop.run(turn);
    for (at.step = survey.steps - 1; at.step >= 0; --at.step)
      at.step % every == 0 ? loop.run(correlate, at.step / every) : loop.run(backward);
    const auto sum = static_cast<std::uint64_t>(loop.run(end_shot).result(checksum));
    loop.emit("shot " + std::to_string(++at.shot) + ": image " + std::to_string(sum));
    return at.shot < survey.shots;
  }
};

int main(int argc, char** argv) {
  Migration rtm{{argc, argv}};
  rtm.program.start(
      [&](Tile& tile) { set_up(rtm.survey, tile.box(), cells(tile.write(rtm.model))); });
  rtm.program.loop([&](auto& loop) { return rtm.migrate_shot(loop); });
  rtm.program.expect_steps(rtm.survey.shots * (2 * rtm.survey.steps + 2));
  return rtm.program.run();
}
