#include "store/snapshot/xdmf.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <vector>

#include "base/file_crc.hpp"
#include "grid/selection.hpp"

namespace bellows::store {
namespace {

constexpr std::string_view kHead = R"(<?xml version="1.0" encoding="UTF-8"?>
<Xdmf Version="2.0">
<Domain>
)";
constexpr std::string_view kTail = "</Domain>\n</Xdmf>\n";
constexpr std::string_view kMovie =
    R"(<Grid Name="movie" GridType="Collection" CollectionType="Temporal">
)";
constexpr std::string_view kFrame = "<Grid Name=\"step ";
constexpr std::string_view kEndOfGrid = "</Grid>\n";
constexpr std::string_view kSeal = "<!-- crc32 ";

constexpr std::string_view kMesh = R"(  <Topology TopologyType="3DCoRectMesh" Dimensions="{}"/>
  <Geometry GeometryType="ORIGIN_DXDYDZ">
    <DataItem Format="XML" Dimensions="3">{}</DataItem>
    <DataItem Format="XML" Dimensions="3">{}</DataItem>
  </Geometry>
)";

constexpr std::string_view kAttribute = R"(  <Attribute Name="{}" Center="Node" AttributeType="{}">
    {}
  </Attribute>
)";
constexpr std::string_view kDataset =
    R"(<DataItem Format="HDF" NumberType="{}" Precision="{}" Dimensions="{}">{}:/{}</DataItem>)";
constexpr std::string_view kPart =
    R"(<DataItem ItemType="HyperSlab" Dimensions="{}"><DataItem Format="XML" Dimensions="3 {}">{}</DataItem>{}</DataItem>)";

/// Each frame of a movie lists them all again, and so does ParaView's menu.
constexpr Index kMostMembers = 16;

std::string escape(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool special = c == '&' || c == '<' || c == '>' || c == '"';
    escaped += special ? fmt::format("&#{};", static_cast<int>(c)) : std::string(1, c);
  }
  return escaped;
}

std::string slowest_first(const Triple& triple) {
  return fmt::to_string(fmt::join(triple.rbegin(), triple.rend(), " "));
}

/// Some of a dataset's indices: so many, from the first on.
struct Range {
  Index first = 0;
  Index count = 1;
};

/// One field's dataset, as ParaView is to read it.
class Dataset {
 public:
  Dataset(const grid::Selection& selection, int nth, int dimensions, const std::string& file)
      : selection_(selection),
        field_(selection.field(nth)),
        extent_(selection.extent(nth)),
        dimensions_(dimensions),
        file_(file),
        bytes_(field_.has_cell() ? field_.cell().bytes()
                                 : field_.element_bytes() / std::max(1U, field_.width())),
        values_(field_.element_bytes() / bytes_) {}

  /// One for each member, and for each component that has a name or an array of its own.
  std::string attributes() const {
    const bool is_split = field_.width_last() || !field_.components().empty();
    if (is_split && values_ != field_.width()) return "";
    std::string text;
    for (Index member = 0; member < std::min(selection_.members(), kMostMembers); ++member) {
      const std::string of =
          selection_.has_member_axis() ? fmt::format(" of member {}", member) : "";
      if (!field_.width_last()) text += all_components(escape(field_.name()) + of, member);
      for (int m = 0; is_split && m < static_cast<int>(values_); ++m) {
        const std::string component =
            m < field_.components_size() ? field_.components(m) : fmt::to_string(m);
        text += fmt::format(kAttribute, escape(field_.name() + '_' + component) + of, "Scalar",
                            part(slowest_first(extent_), member, {m}));
      }
    }
    return text;
  }

 private:
  std::string all_components(const std::string& name, Index member) const {
    const std::string shape =
        slowest_first(extent_) + (values_ == 1 ? "" : fmt::format(" {}", values_));
    return fmt::format(
        kAttribute, name,
        values_ == 1   ? "Scalar"
        : values_ == 3 ? "Vector"
                       : "Matrix",
        selection_.has_member_axis() ? part(shape, member, {0, field_.width()}) : whole(shape));
  }

  std::string whole(const std::string& shape) const {
    const std::string& number = field_.has_cell() ? field_.cell().number() : field_.type();
    const std::string integer = bytes_ == 1 ? "Char" : "Int";
    const std::string type = number[0] == 'f'   ? "Float"
                             : number[0] == 'i' ? integer
                                                : "U" + integer;
    return fmt::format(kDataset, type, bytes_, shape, escape(file_), escape(field_.name()));
  }

  /// A part of a dataset must be named with as many indices as that has in the file.
  std::string part(const std::string& shape, Index member, Range components) const {
    std::vector<Index> sizes, firsts, counts;
    const auto add = [&](Index size, Range range) {
      sizes.push_back(size);
      firsts.push_back(range.first);
      counts.push_back(range.count);
    };
    if (field_.width_last()) add(field_.width(), components);
    if (selection_.has_member_axis()) add(selection_.members(), {member});
    for (int d = dimensions_ - 1; d >= 0; --d) add(extent_[d], {0, extent_[d]});
    if (field_.width() > 0 && !field_.width_last()) add(field_.width(), components);
    for (const Index size : field_.cell().dims()) add(size, {0, size});
    const std::string first_stride_count =
        fmt::format("{} {} {}", fmt::join(firsts, " "),
                    fmt::join(std::vector(sizes.size(), 1), " "), fmt::join(counts, " "));
    return fmt::format(kPart, shape, sizes.size(), first_stride_count,
                       whole(fmt::to_string(fmt::join(sizes, " "))));
  }

  const grid::Selection& selection_;
  const wire::FieldSchema& field_;
  Triple extent_;
  int dimensions_;
  const std::string& file_;
  std::uint32_t bytes_;   ///< Of one number.
  std::uint32_t values_;  ///< Numbers in a cell.
};

std::string mesh_of(const grid::Selection& selection, int nth) {
  const auto along_all = [](const auto& along) {
    return fmt::format("{} {} {}", along(2), along(1), along(0));
  };
  return fmt::format(kMesh, slowest_first(selection.extent(nth)),
                     along_all([&](int d) { return selection.coordinate(nth, d, 0); }),
                     along_all([&](int d) { return selection.spacing(nth, d); }));
}

std::string frame_start(Step step) {
  return fmt::format("{}{:012}\"", kFrame, step);
}

/// Fields that are staggered or coarsened differently are on meshes of their own.
std::string frame(const wire::Manifest& manifest, const std::string& file) {
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  std::map<std::string, std::string> meshes;  // Each with its attributes.
  for (int nth = 0; nth < selection.field_count(); ++nth) {
    if (!xdmf_can_show(selection.field(nth))) continue;
    const std::string text =
        Dataset(selection, nth, manifest.schema().extent_size(), file).attributes();
    if (!text.empty()) meshes[mesh_of(selection, nth)] += text;
  }
  if (meshes.empty()) return "";
  const Step step = manifest.cursor().step();
  const auto& snapshot = manifest.snapshot();
  std::string text =
      fmt::format("{} GridType={}>\n  <Time Value=\"{}\"/>\n", frame_start(step),
                  meshes.size() == 1 ? R"("Uniform")" : R"("Collection" CollectionType="Spatial")",
                  snapshot.has_time() ? fmt::to_string(snapshot.time()) : fmt::to_string(step));
  int nth = 0;
  for (const auto& [mesh, attributes] : meshes) {
    text += meshes.size() == 1 ? mesh + attributes
                               : fmt::format("<Grid GridType=\"Uniform\" Name=\"mesh {}\">\n{}{}{}",
                                             nth++, mesh, attributes, kEndOfGrid);
  }
  return text.append(kEndOfGrid);
}

/// Each frame has a checksum of its own, so that adding another does not hide its damage.
std::string sealed(std::string_view frame) {
  if (frame.empty()) return "";
  FileCrc crc;
  crc.add(0, frame);
  return fmt::format("{}{}{} -->\n", frame, kSeal, crc.text(frame.size()));
}

/// A frame of an older Bellows has no checksum.
bool is_unchanged(std::string_view frame) {
  const std::size_t seal = frame.find(kSeal);
  return seal == frame.npos ? frame.ends_with(kEndOfGrid) : frame == sealed(frame.substr(0, seal));
}

using Frames = std::map<std::string_view, std::string_view>;  ///< By their frame_start().

/// Of a movie that has been cut short, all but the last.
Frames frames_of(std::string_view movie) {
  const std::string tail = fmt::format("{}{}", kEndOfGrid, kTail);
  const std::size_t end = movie.rfind(tail);
  movie = movie.substr(0, end != movie.npos ? end : movie.rfind(kFrame));
  const std::size_t start_bytes = frame_start(0).size();
  Frames frames;
  for (std::size_t at = movie.find(kFrame); at != movie.npos;) {
    const std::size_t next = movie.find(kFrame, at + 1);
    frames[movie.substr(at, start_bytes)] = movie.substr(at, next - at);
    at = next;
  }
  return frames;
}

std::string movie_of(const Frames& frames) {
  std::string text = fmt::format("{}{}", kHead, kMovie);
  for (const auto& [start, frame] : frames) text += frame;
  return text.append(kEndOfGrid).append(kTail);
}

}  // namespace

bool xdmf_can_show(const wire::FieldSchema& field) {
  const std::string& number = field.has_cell() ? field.cell().number() : field.type();
  return !field.per_tile() && field.frames() == 0 && number != "opaque";
}

std::string xdmf_of_one(const wire::Manifest& manifest, const std::string& file_name) {
  return fmt::format("{}{}{}", kHead, sealed(frame(manifest, file_name)), kTail);
}

bool is_xdmf_of_one(std::string_view text) {
  if (!text.starts_with(kHead) || !text.ends_with(kTail)) return false;
  text.remove_prefix(kHead.size());
  text.remove_suffix(kTail.size());
  return text == sealed(text.substr(0, text.find(kSeal)));
}

std::string xdmf_with_frame(std::string_view movie, const wire::Manifest& manifest,
                            const std::string& file_name) {
  const std::string start = frame_start(manifest.cursor().step());
  const std::string added = sealed(frame(manifest, file_name));
  if (movie.empty() && added.empty()) return "";
  Frames frames = frames_of(movie);
  frames[start] = added;
  return movie_of(frames);
}

std::set<Step> xdmf_steps(std::string_view movie) {
  std::set<Step> steps;
  for (const auto& [start, frame] : frames_of(movie)) {
    Step step = 0;
    std::from_chars(start.data() + kFrame.size(), start.data() + start.size(), step);
    steps.insert(step);
  }
  return steps;
}

bool xdmf_is_unchanged(std::string_view movie) {
  const Frames frames = frames_of(movie);
  return movie == movie_of(frames) &&
         std::ranges::all_of(frames, is_unchanged, &Frames::value_type::second);
}

std::string xdmf_before(std::string_view movie, Step step) {
  if (movie.empty()) return "";
  Frames frames = frames_of(movie);
  frames.erase(frames.lower_bound(frame_start(step)), frames.end());
  return movie_of(frames);
}

std::string xdmf_without(std::string_view movie, Step step) {
  if (movie.empty()) return "";
  Frames frames = frames_of(movie);
  frames.erase(frame_start(step));
  return movie_of(frames);
}

}  // namespace bellows::store
