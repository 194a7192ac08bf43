#include "node/computation/finished_files.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

/// Its turns follow one another within one tick of the clock that stamps files.
class QuickTurns : public ::testing::Test {
 protected:
  void run_command(Step turn) {
    files_.note_turn(turn);
    files_.note_command();
    std::ofstream(name_) << "finished";
    files_.end_turn();
  }

  std::string left_by_repeat(Step next) {
    files_.begin_repeat();
    files_.keep(name_);
    std::ofstream(name_) << "spoilt";
    files_.put_back(next);
    std::string word;
    std::ifstream(name_) >> word;
    return word;
  }

  testing::TempFolder folder_;
  const std::string name_ = folder_.path() / "result";
  Outputs outputs_{folder_.path() / "computation"};
  FinishedFiles files_{outputs_};
};

TEST_F(QuickTurns, AHandoverSparesWhatTheLastCommandHasMade) {
  for (Step turn = 1; turn < 10; ++turn) {
    run_command(turn);
    EXPECT_EQ(left_by_repeat(turn + 1), "finished");
  }
}

TEST_F(QuickTurns, SoDoesARollback) {
  for (Step turn = 1; turn < 20; turn += 2) {
    run_command(turn);
    files_.note_turn(turn + 1);
    EXPECT_EQ(left_by_repeat(turn + 1), "finished");
  }
}

}  // namespace
}  // namespace bellows::node
