orrery_layer(base fmt::fmt-header-only tl::expected PkgConfig::isal PkgConfig::sodium Threads::Threads)
