cmake_minimum_required(VERSION 3.10)
project(detector CXX)
set(CMAKE_CXX_STANDARD 11)

find_package(chunkcast 0.3 REQUIRED)
find_package(Threads REQUIRED)

add_executable(detector detector.cpp)
target_link_libraries(detector chunkcast::chunkcast Threads::Threads)

add_executable(detector-static detector.cpp)
target_link_libraries(detector-static chunkcast::static Threads::Threads)
