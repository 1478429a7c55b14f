#include "tools/cli/command_line.h"

int main(int count, char** words) { return static_cast<int>(tessel::cli::run(count, words)); }
