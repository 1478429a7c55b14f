tessel_component(base fmt::fmt Threads::Threads PkgConfig::xxhash)
