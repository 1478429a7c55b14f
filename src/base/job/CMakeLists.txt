tessel_component(job tessel_types nlohmann_json::nlohmann_json)
