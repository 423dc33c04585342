package node

import (
	"regexp"
	"runtime/debug"
)

// Version is the release's number. deploy/helm/Chart.yaml has it too, and deploy/release names the packages by that.
const Version = "0.2.0"

var pseudoVersion = regexp.MustCompile(`\d{14}-([0-9a-f]{12}(\+dirty)?)$`)

// Commit returns the hash or the tag of the commit that was built, or "unknown" if Go has recorded neither.
func Commit() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return commitOf("")
	}
	return commitOf(info.Main.Version)
}

func commitOf(moduleVersion string) string {
	if moduleVersion == "" || moduleVersion == "(devel)" {
		return "unknown"
	}
	if match := pseudoVersion.FindStringSubmatch(moduleVersion); match != nil {
		return match[1]
	}
	return moduleVersion
}
