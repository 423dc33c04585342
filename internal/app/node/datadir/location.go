package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// Location says where a subfolder is, in terms that outlast the replacement of its disk or of the whole machine:
// its path and, if Linux tells, the type and mount point of its file system.
func (f *Folder) Location(subfolder string) string {
	mounts, _ := procfs.GetMounts()
	return locate(realPath(filepath.Join(f.Path, subfolder)), mounts)
}

func locate(path string, mounts []*procfs.MountInfo) string {
	location, longest := path, 0
	for _, m := range mounts { // A later one hides an earlier one at the same point.
		point := strings.TrimSuffix(strings.ReplaceAll(m.MountPoint, `\040`, " "), "/") + "/"
		if strings.HasPrefix(path+"/", point) && len(point) >= longest {
			location, longest = fmt.Sprintf("%s (%s at %s)", path, m.FSType, filepath.Clean(point)), len(point)
		}
	}
	return location
}

// FindRenamed looks for a subfolder's file where it would be if that, or the whole folder, had been renamed.
// It returns the folder with the first file that matches a pattern, or "".
func (f *Folder) FindRenamed(subfolder, pattern string) string {
	own := realPath(f.Path)
	for _, in := range [][2]string{{own, ""}, {filepath.Dir(own), subfolder}} {
		if found, _ := fs.Glob(os.DirFS(in[0]), path.Join("*", in[1], pattern)); len(found) > 0 {
			return filepath.Join(in[0], path.Dir(found[0]))
		}
	}
	return ""
}

func realPath(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}
