#include "store/history/event_json.hpp"

#include <fmt/format.h>
#include <google/protobuf/stubs/strutil.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"
#include "store/history/older_formats.hpp"

// Protocol Buffers' own JSON would put 64-bit numbers in quotes, and drop bytes that are not UTF-8.
namespace bellows::store {
namespace {

using Field = google::protobuf::FieldDescriptor;

std::string value_json(const wire::Event& event, const Field* field) {
  const auto* fields = wire::Event::GetReflection();
  switch (field->cpp_type()) {
    case Field::CPPTYPE_UINT32:
      return fmt::to_string(fields->GetUInt32(event, field));
    case Field::CPPTYPE_UINT64:
      return fmt::to_string(fields->GetUInt64(event, field));
    case Field::CPPTYPE_BOOL:
      return fmt::to_string(fields->GetBool(event, field));
    case Field::CPPTYPE_DOUBLE: {
      const double value = fields->GetDouble(event, field);
      if (field->number() == wire::Event::kValueFieldNumber) return json_number(value);
      return std::isfinite(value) ? fmt::format("{:.6f}", value) : "null";
    }
    default:
      BELLOWS_CHECK(field->cpp_type() == Field::CPPTYPE_STRING);
      if (field->type() == Field::TYPE_BYTES) {
        std::string text;
        google::protobuf::Base64Escape(fields->GetString(event, field), &text);
        return '"' + text + '"';
      }
      return json_string(fields->GetString(event, field));
  }
}

void set_value(wire::Event& event, const Field* field, const nlohmann::json& value) {
  const auto* fields = wire::Event::GetReflection();
  const auto type = field->cpp_type();
  if (type == Field::CPPTYPE_UINT32 && value.is_number_unsigned()) {
    fields->SetUInt32(&event, field, value.get<std::uint32_t>());
  } else if (type == Field::CPPTYPE_UINT64 && value.is_number_unsigned()) {
    fields->SetUInt64(&event, field, value.get<std::uint64_t>());
  } else if (type == Field::CPPTYPE_BOOL && value.is_boolean()) {
    fields->SetBool(&event, field, value.get<bool>());
  } else if (type == Field::CPPTYPE_DOUBLE && value.is_number()) {
    fields->SetDouble(&event, field, value.get<double>());
  } else if (field->number() == wire::Event::kValueFieldNumber && value.is_string()) {
    event.set_value(std::strtod(value.get_ref<const std::string&>().c_str(), nullptr));
  } else if (field->type() == Field::TYPE_BYTES && value.is_string()) {
    Bytes bytes;
    if (google::protobuf::Base64Unescape(value.get_ref<const std::string&>(), &bytes))
      fields->SetString(&event, field, std::move(bytes));
  } else if (type == Field::CPPTYPE_STRING && value.is_string()) {
    fields->SetString(&event, field, value.get<std::string>());
  }
}

}  // namespace

std::string json_string(const std::string& text) {
  const auto plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(text, plain)) return '"' + text + '"';
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string json_number(double value) {
  if (std::isfinite(value)) return nlohmann::json(value).dump();
  return std::isnan(value) ? R"("NaN")" : value > 0 ? R"("Infinity")" : R"("-Infinity")";
}

std::string event_json(const wire::Event& event) {
  const Field* time = wire::Event::descriptor()->FindFieldByNumber(wire::Event::kTFieldNumber);
  std::vector<const Field*> fields;
  wire::Event::GetReflection()->ListFields(event, &fields);
  std::string line = R"({"t":)" + value_json(event, time);
  for (const Field* field : fields) {
    if (field == time) continue;
    line.append(",\"").append(field->name()).append("\":").append(value_json(event, field));
  }
  return line += '}';
}

std::optional<wire::Event> parse_event(std::string_view line) {
  const auto object = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) return std::nullopt;
  wire::Event event;
  for (const auto& item : object.items()) {
    const Field* field = wire::Event::descriptor()->FindFieldByName(item.key());
    if (field != nullptr) set_value(event, field, item.value());
  }
  if (event.event().empty()) return std::nullopt;
  upgrade(event);
  return event;
}

}  // namespace bellows::store
