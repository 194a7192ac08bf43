#include "node/computation/linkage.hpp"

#include <elf.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace bellows::node {
namespace {

std::string_view part(std::string_view bytes, std::uint64_t offset, std::uint64_t size) {
  return bytes.substr(std::min<std::uint64_t>(offset, bytes.size()), size);
}

template <class Entry>
std::vector<Entry> table(std::string_view bytes) {
  std::vector<Entry> entries(bytes.size() / sizeof(Entry));
  if (!entries.empty()) std::memcpy(entries.data(), bytes.data(), entries.size() * sizeof(Entry));
  return entries;
}

std::string text_at(std::string_view strings, std::uint64_t offset) {
  const std::string_view rest = part(strings, offset, strings.size());
  return std::string(rest.substr(0, rest.find('\0')));
}

}  // namespace

Linkage read_linkage(std::string_view file) {
  Linkage linkage;
  const auto header = table<Elf64_Ehdr>(part(file, 0, sizeof(Elf64_Ehdr)));
  if (header.empty()) return linkage;
  const auto sections =
      table<Elf64_Shdr>(part(file, header[0].e_shoff, header[0].e_shnum * sizeof(Elf64_Shdr)));
  const auto contents = [&](const Elf64_Shdr& section) {
    return part(file, section.sh_offset, section.sh_size);
  };
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_link >= sections.size()) continue;
    const std::string_view strings = contents(sections[section.sh_link]);
    if (section.sh_type == SHT_DYNSYM || section.sh_type == SHT_SYMTAB) {
      for (const char* name : {"_gfortran_matmul_r", "_gfortran_matmul_c"})
        linkage.has_matmul |= strings.find(name) != std::string_view::npos;
    }
    if (section.sh_type == SHT_DYNAMIC) {
      for (const Elf64_Dyn& entry : table<Elf64_Dyn>(contents(section))) {
        if (entry.d_tag == DT_NEEDED) linkage.needed.push_back(text_at(strings, entry.d_un.d_val));
        if (entry.d_tag == DT_SONAME) linkage.soname = text_at(strings, entry.d_un.d_val);
      }
    } else if (section.sh_type == SHT_RELA) {
      for (const Elf64_Rela& entry : table<Elf64_Rela>(contents(section)))
        linkage.has_resolver |= ELF64_R_TYPE(entry.r_info) == R_X86_64_IRELATIVE;
    } else if (section.sh_type == SHT_DYNSYM) {
      for (const Elf64_Sym& symbol : table<Elf64_Sym>(contents(section))) {
        if (symbol.st_shndx == SHN_UNDEF)
          linkage.imports.push_back(text_at(strings, symbol.st_name));
        if (symbol.st_shndx == SHN_UNDEF || symbol.st_shndx == SHN_ABS) continue;
        linkage.has_resolver |= ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC;
        const std::string& name = *linkage.exports.insert(text_at(strings, symbol.st_name)).first;
        if (ELF64_ST_BIND(symbol.st_info) == STB_GLOBAL) linkage.strong_exports.push_back(name);
      }
    }
  }
  return linkage;
}

}  // namespace bellows::node
