/* Part of bellows.h. A copy of a struct brings stray bytes in its padding, which must not be
 * hashed. C passes only a size. But if that is written `sizeof(T)`, the preprocessor can find T,
 * and the compiler knows its padding. See journal/bugs/padding-in-c-is-hashed.md. */
#ifndef BELLOWS_DETAIL_C_PADDING_H
#define BELLOWS_DETAIL_C_PADDING_H
/* NOLINTBEGIN: this is C. */

/* `mask` is an item of `list`, or without that the globals, in which just the members' bits are
 * set. */
void bellows_note_padding(bellows_program* program, const bellows_field* list, const void* mask,
                          size_t bytes);

/* For clang. The search changes `record`, which is printed after each change. It ends by leaving
 * the mask there. */
typedef struct bellows_padding_search bellows_padding_search;
bellows_padding_search* bellows_begin_padding_search(void* record, size_t bytes);
void bellows_print_member(bellows_padding_search* search, const char* format, ...);
bool bellows_go_on_with_padding_search(bellows_padding_search* search);

#if !defined(__cplusplus) && defined(__GNUC__) && \
    (defined(__clang__) ? __clang_major__ >= 15 : __GNUC__ >= 11)
#pragma GCC system_header

#ifdef __clang__
#define BELLOWS_MAKE_MASK(mask)                                          \
  bellows_padding_search* const bellows_search_ =                        \
      bellows_begin_padding_search(mask, sizeof *mask);                  \
  do __builtin_dump_struct(mask, bellows_print_member, bellows_search_); \
  while (bellows_go_on_with_padding_search(bellows_search_))
#else
#define BELLOWS_MAKE_MASK(mask)               \
  __builtin_memset(mask, 0xff, sizeof *mask); \
  __builtin_clear_padding(mask)
#endif

#define BELLOWS_SECOND_OF(first, second, ...) second
#define BELLOWS_SECOND(...) BELLOWS_SECOND_OF(__VA_ARGS__, ~)
#define BELLOWS_IF_BRACKET(...) ~, BELLOWS_NO_TYPE,
#define BELLOWS_NO_TYPE(...) char
#define BELLOWS_IF_sizeof(...) ~, __typeof__(__VA_ARGS__),
#define BELLOWS_UNLESS_FOLLOWED(first, type, rest, ...)                                      \
  __typeof__(*__builtin_choose_expr(sizeof #rest == 1 && __builtin_constant_p(sizeof(type)), \
                                    (type*)0, (char*)0))
#define BELLOWS_TYPE_AMONG(...) BELLOWS_UNLESS_FOLLOWED(__VA_ARGS__, char, ~, ~)
#define BELLOWS_PASTED_TYPE(...) BELLOWS_TYPE_AMONG(BELLOWS_IF_##__VA_ARGS__)
/* The T of an expression that is just `sizeof(T)`, and a constant; or else char. */
#define BELLOWS_WHOLE_TYPE(...) \
  BELLOWS_SECOND(BELLOWS_IF_BRACKET __VA_ARGS__, BELLOWS_PASTED_TYPE)(__VA_ARGS__)

/* The struct around it drops a `const`. */
#define BELLOWS_NOTE_PADDING(program, list, ...)                                           \
  struct {                                                                                 \
    BELLOWS_WHOLE_TYPE(__VA_ARGS__) value;                                                 \
  }* bellows_mask_;                                                                        \
  const size_t bellows_slack_ = __alignof__(*bellows_mask_) - 1;                           \
  char* const bellows_room_ = __builtin_malloc(sizeof *bellows_mask_ + bellows_slack_);    \
  if (bellows_room_ && sizeof *bellows_mask_ > 1) {                                        \
    bellows_mask_ = (void*)(bellows_room_ + (-(uintptr_t)bellows_room_ & bellows_slack_)); \
    BELLOWS_MAKE_MASK(bellows_mask_);                                                      \
    bellows_note_padding(program, list, bellows_mask_, sizeof *bellows_mask_);             \
  }                                                                                        \
  __builtin_free(bellows_room_)

#define bellows_add_globals(program, ...)                                          \
  __extension__({                                                                  \
    bellows_program* const bellows_own_ = (program);                               \
    void* const bellows_first_ = (bellows_add_globals)(bellows_own_, __VA_ARGS__); \
    BELLOWS_NOTE_PADDING(bellows_own_, NULL, __VA_ARGS__);                         \
    bellows_first_;                                                                \
  })

#define bellows_add_list(program, name, type, ...)                                                 \
  __extension__({                                                                                  \
    bellows_program* const bellows_own_ = (program);                                               \
    const bellows_field bellows_list_ = (bellows_add_list)(bellows_own_, name, type, __VA_ARGS__); \
    BELLOWS_NOTE_PADDING(bellows_own_, &bellows_list_, __VA_ARGS__);                               \
    bellows_list_;                                                                                 \
  })

#endif
/* NOLINTEND */
#endif
