#include "hdf5/xdmf.hpp"

#include <fmt/format.h>

#include <string_view>

#include "grid/schema.hpp"

namespace bellows::hdf5 {
namespace {

constexpr std::string_view kDocument = R"(<?xml version="1.0" encoding="UTF-8"?>
<Xdmf Version="2.0">
  <Domain>
    <Grid Name="grid" GridType="Uniform">
      <Time Value="{step}"/>
      <Topology TopologyType="3DCoRectMesh" Dimensions="{shape}"/>
      <Geometry GeometryType="ORIGIN_DXDYDZ">
        <DataItem Format="XML" Dimensions="3">0 0 0</DataItem>
        <DataItem Format="XML" Dimensions="3">1 1 1</DataItem>
      </Geometry>
{attributes}    </Grid>
  </Domain>
</Xdmf>
)";

constexpr std::string_view kAttribute = R"(      <Attribute Name="{name}" Center="Node">
        <DataItem Format="HDF" NumberType="{type}" Precision="{bytes}" Dimensions="{shape}">{file}:/{name}</DataItem>
      </Attribute>
)";

std::string escape(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool special = c == '&' || c == '<' || c == '>' || c == '"';
    escaped += special ? fmt::format("&#{};", static_cast<int>(c)) : std::string(1, c);
  }
  return escaped;
}

std::string_view number_type(const wire::FieldSchema& field) {
  if (field.type().starts_with('f')) return "Float";
  if (field.type().starts_with('i')) return field.element_bytes() == 1 ? "Char" : "Int";
  return field.element_bytes() == 1 ? "UChar" : "UInt";
}

}  // namespace

std::string xdmf_index(const wire::Manifest& manifest, const std::string& file_name) {
  const auto extent = grid::tiling_of(manifest.schema()).extent();
  const std::string shape = fmt::format("{} {} {}", extent[2], extent[1], extent[0]);
  std::string attributes;
  for (const wire::FieldSchema& field : manifest.schema().fields()) {
    if (field.per_tile() || field.type() == "opaque") continue;
    if (field.width() > 1 || !field.staggered().empty()) continue;  // They fit no mesh of cells.
    attributes +=
        fmt::format(kAttribute, fmt::arg("name", escape(field.name())),
                    fmt::arg("type", number_type(field)), fmt::arg("bytes", field.element_bytes()),
                    fmt::arg("shape", shape), fmt::arg("file", escape(file_name)));
  }
  return fmt::format(kDocument, fmt::arg("step", manifest.cursor().step()),
                     fmt::arg("shape", shape), fmt::arg("attributes", attributes));
}

}  // namespace bellows::hdf5
