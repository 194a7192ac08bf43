#include "support/programs.hpp"

namespace bellows::grid {
namespace {

std::shared_ptr<const Definition> stencil(Grid grid, int depth = 1, const char* name = "u") {
  Program program(std::move(grid));
  const auto u = program.field<double>(name);
  program.phase("p").reads(u, {.depth = depth}).kernel([](auto&) {});
  return repeated(program, 1);
}

Triple counts(Grid grid, int depth = 1, std::optional<Triple> shape = std::nullopt) {
  return tiling_of(describe(*stencil(std::move(grid), depth), shape)).counts();
}

auto describing(std::shared_ptr<const Definition> definition,
                std::optional<Triple> shape = std::nullopt) {
  return [=] { describe(*definition, shape); };
}

// A change here changes the digest of every job that does not give --tile.
TEST(Schema, AutomaticTilingIsFixed) {
  EXPECT_EQ(counts({{464, 458, 459}}), (Triple{2, 8, 8}));
  EXPECT_EQ(counts({{512, 512, 512}}), (Triple{2, 8, 8}));
  EXPECT_EQ(counts({{9100, 9100, 9100}}), (Triple{24, 80, 80}));
  EXPECT_EQ(counts({{2048, 128}}), (Triple{12, 12, 1}));
  EXPECT_EQ(counts({{100'000}}), (Triple{128, 1, 1}));
  EXPECT_EQ(counts({{128, 128, 128}}, 4), (Triple{1, 8, 8}));
  EXPECT_EQ(counts({{50, 33, 5}}, 4), (Triple{3, 2, 1}));
}

TEST(Schema, AutomaticTilesDivideEvenlyAmongEightNodes) {
  for (Index side = 200; side < 2000; side += 37) {
    for (const Triple& cut : {counts({{side, side, side}}), counts({{8 * side, 8 * side}})})
      EXPECT_EQ(cut[0] * cut[1] * cut[2] % 8, 0) << side;
  }
}

TEST(Schema, AJobForOneNodeHasFewTilesWithWholeRows) {
  const auto cut = [](Index side, std::uint32_t max_nodes) {
    return tiling_of(describe(*stencil({{side, side, side}}, 4), {}, max_nodes)).counts();
  };
  EXPECT_EQ(cut(64, 0), (Triple{4, 4, 4}));
  EXPECT_EQ(cut(64, 1), (Triple{1, 4, 4}));
  EXPECT_EQ(cut(48, 1), (Triple{1, 3, 3}));
  EXPECT_EQ(cut(128, 1), (Triple{1, 4, 4}));
  EXPECT_EQ(cut(1024, 1), cut(1024, 0));
}

TEST(Schema, SeveralNodesChangeTheTilingOnlyIfTheyNeedMoreTiles) {
  const auto tiles = [](Index side, std::uint32_t max_nodes) {
    return tiling_of(describe(*stencil({{side, side, side}}), {}, max_nodes)).tile_count();
  };
  EXPECT_EQ(tiles(512, 2), tiles(512, 0));
  EXPECT_EQ(tiles(64, 8), tiles(64, 0));
  EXPECT_GE(tiles(1024, 32), 64U * 32);
  EXPECT_LT(tiles(512, 64), 32U * 64);
  EXPECT_GE(tiles(512, 200), 16U * 200);
  EXPECT_EQ(tiles(9100, 512), tiles(9100, 0));
  EXPECT_GE(tiles(9100, 2400), 256U * 2400);
  EXPECT_EQ(tiles(16, 1000), 8U);
}

TEST(Schema, AGivenShapeIsTheLargestTile) {
  EXPECT_EQ(counts({{100, 64, 3}}, 1, Triple{32, 32, 32}), (Triple{4, 2, 1}));
  EXPECT_EQ(parse_tile_shape("8"), (Triple{8, 8, 8}));
  EXPECT_EQ(parse_tile_shape("1,22,333"), (Triple{1, 22, 333}));
  for (const char* bad : {"", "0", "-4", "4,", "4x4", "1,2,3,4", "99999999999999999999"}) {
    EXPECT_THAT([=] { parse_tile_shape(bad); }, throws_error("not a tile shape"));
  }
}

TEST(Schema, RefusesBadGrids) {
  EXPECT_THAT(describing(stencil({})), throws_error("0 dimensions"));
  EXPECT_THAT(describing(stencil({{4, 0}})), throws_error("extent of 0"));
  EXPECT_THAT(describing(stencil({{1 << 30, 1 << 30, 1 << 30}})), throws_error("too large"));
  EXPECT_THAT(describing(stencil({{9000, 9000}}), Triple{1, 1, 1}), throws_error("tiles"));
  EXPECT_THAT(describing(stencil({{9, 9}}, 4), Triple{9, 3, 1}),
              throws_error("'u' is 4 deep", "3 across along y"));
  EXPECT_THAT(describing(stencil({{3}, {true}}, 4)), throws_error("4 deep"));
  EXPECT_THAT(describing(stencil({{3}}, 1, "a/b")), throws_error("'a/b' cannot name"));
  const auto beside_a_list = std::make_shared<Definition>(*stencil({{3}}, 1, "per_tile"));
  beside_a_list->fields.push_back(beside_a_list->fields[0]);
  beside_a_list->fields[1].name = "list";
  beside_a_list->fields[1].per_tile = true;
  EXPECT_THAT(describing(beside_a_list), throws_error("'per_tile' cannot name"));
}

TEST(Schema, RefusesAFaceThatNoMessageCouldHold) {
  const auto deep = stencil({.extent = {2048, 2048, 20}}, 5);
  EXPECT_THAT(describing(deep, Triple{2048, 2048, 10}), throws_error("160 MiB of halo"));
  EXPECT_NO_THROW(describing(deep, Triple{1024, 2048, 10})());
  EXPECT_NO_THROW(describing(deep, Triple{2048, 2048, 20})()) << "it has no neighbour";
}

TEST(Schema, RefusesBadDeclarations) {
  const auto with = [](auto declare) {
    Program<> program({.extent = {4}});
    const auto u = program.field<int>("u");
    program.phase("p").kernel([](auto&) {});
    declare(program, u);
    return describing(repeated(program, 1));
  };
  const auto nothing = [](auto&) {};
  EXPECT_THAT(with([](Program<>& p, auto) { p.tile_list<int>("u"); }), throws_error("two fields"));
  EXPECT_THAT(with([&](auto& p, auto) { p.phase("p").kernel(nothing); }),
              throws_error("two phases"));
  EXPECT_THAT(with([](auto& p, auto u) { p.phase("q").reads(u); }), throws_error("no kernel"));
  EXPECT_THAT(with([&](auto& p, auto u) { p.phase("q").writes(u).updates(u).kernel(nothing); }),
              throws_error("two ways"));
  EXPECT_THAT(with([](auto& p, auto) { p.preflight([] { throw Error("no input"); }); }),
              throws_error("no input"));
}

TEST(Schema, RefusesADamagedOrForeignSchema) {
  const auto definition = stencil({{64, 64}});
  const auto with = [&](auto change) {
    wire::Schema schema = describe(*definition);
    change(schema);
    return [=] { make_engine(definition, schema); };
  };
  EXPECT_THAT(with([](auto& schema) { schema.set_tiles(0, 0); }), throws_error("damaged"));
  EXPECT_THAT(with([](auto& schema) { schema.set_tiles(1, 65); }), throws_error("damaged"));
  EXPECT_THAT(with([](auto& schema) { schema.add_periodic(true); }), throws_error("damaged"));
  EXPECT_THAT(with([](auto& schema) { schema.set_extent(0, 65); }), throws_error("differ"));
  EXPECT_THAT(with([](auto& schema) { schema.mutable_fields(0)->set_type("i64"); }),
              throws_error("differ"));
}

}  // namespace
}  // namespace bellows::grid
