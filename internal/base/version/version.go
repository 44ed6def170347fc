// Package version identifies the running build.
package version

import "runtime/debug"

// Release is the version of this source tree. typescript/package.json states the same one.
const Release = "v0.6.0"

// Get returns Release, followed by the commit if the Go toolchain has recorded one.
func Get() string {
	const shortHashLength = 7
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Release + "+" + setting.Value[:min(len(setting.Value), shortHashLength)]
			}
		}
	}
	return Release
}
