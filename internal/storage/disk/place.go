package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Place says where a folder is: by its path and, on Linux, by its path within its own file system. A disk that is mounted in
// the place of another changes neither. Another path changes the first, and a missing or wrong mount as a rule the second.
func Place(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		resolved = path
	}
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return fmt.Sprintf("%q (%q of its file system)", path, withinFileSystem(resolved, string(mounts)))
}

// withinFileSystem returns a path as seen from the root of its file system, or "" if mountinfo does not tell.
func withinFileSystem(path, mountinfo string) (within string) {
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	longest := 0
	for line := range strings.Lines(mountinfo) {
		field := strings.Split(line, " ")
		if len(field) < 5 {
			continue
		}
		root, point := unescape(field[3]), strings.TrimSuffix(unescape(field[4]), "/")+"/"
		if rest, ok := strings.CutPrefix(path+"/", point); ok && len(point) >= longest {
			within, longest = filepath.Join(root, rest), len(point)
		}
	}
	return within
}
