#include "node/computation/linkage.hpp"

#include <memory>

namespace bellows::node {
namespace {

/// `get` is libelf's function for the kind of entry.
template <class Entry>
std::vector<Entry> entries_of(Elf_Scn* section, Entry* (*get)(Elf_Data*, int, Entry*)) {
  Elf_Data* const data = elf_getdata(section, nullptr);
  std::vector<Entry> entries;
  for (Entry entry{}; get(data, static_cast<int>(entries.size()), &entry) != nullptr;)
    entries.push_back(entry);
  return entries;
}

void add_dynamic_symbol(const GElf_Sym& symbol, std::string_view name, Linkage& linkage) {
  linkage.dynamic.push_back({std::string(name), symbol});
  if (symbol.st_shndx == SHN_UNDEF || symbol.st_shndx == SHN_ABS) return;
  linkage.has_resolver |= GELF_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC;
  linkage.exports.emplace(name);
}

void add_section(Elf* elf, Elf_Scn* section, Linkage& linkage) {
  GElf_Shdr header{};
  if (gelf_getshdr(section, &header) == nullptr) return;
  const auto text_at = [&](std::size_t offset) {
    const char* const text = elf_strptr(elf, header.sh_link, offset);
    return std::string_view(text != nullptr ? text : "");
  };
  std::size_t names = 0;
  elf_getshdrstrndx(elf, &names);
  if (const char* const name = elf_strptr(elf, names, header.sh_name))
    linkage.sections[elf_ndxscn(section)] = {name, header};
  if (header.sh_type == SHT_DYNAMIC) {
    for (const GElf_Dyn& entry : entries_of(section, gelf_getdyn)) {
      if (entry.d_tag == DT_NEEDED) linkage.needed.emplace_back(text_at(entry.d_un.d_val));
      if (entry.d_tag == DT_SONAME) linkage.soname = text_at(entry.d_un.d_val);
    }
  } else if (header.sh_type == SHT_RELA) {
    for (const GElf_Rela& entry : entries_of(section, gelf_getrela)) {
      linkage.has_resolver |= GELF_R_TYPE(entry.r_info) == R_X86_64_IRELATIVE;
      if (GELF_R_TYPE(entry.r_info) == R_X86_64_COPY)
        linkage.copied.push_back(GELF_R_SYM(entry.r_info));
    }
  } else if (header.sh_type == SHT_DYNSYM || header.sh_type == SHT_SYMTAB) {
    for (const GElf_Sym& symbol : entries_of(section, gelf_getsym)) {
      const std::string_view name = text_at(symbol.st_name);
      linkage.has_matmul |=
          name.starts_with("_gfortran_matmul_r") || name.starts_with("_gfortran_matmul_c");
      if (header.sh_type == SHT_DYNSYM) add_dynamic_symbol(symbol, name, linkage);
      const int type = GELF_ST_TYPE(symbol.st_info);
      if (header.sh_type == SHT_SYMTAB && (type == STT_OBJECT || type == STT_TLS))
        linkage.variables.push_back({std::string(name), symbol});
    }
  }
}

}  // namespace

Linkage read_linkage(std::string_view file) {
  elf_version(EV_CURRENT);
  // It only reads the bytes.
  const std::unique_ptr<Elf, decltype(&elf_end)> elf(
      elf_memory(const_cast<char*>(file.data()), file.size()), elf_end);
  Linkage linkage;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;)
    add_section(elf.get(), section, linkage);
  return linkage;
}

}  // namespace bellows::node
