package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Location says where a subfolder is, in terms that outlast the replacement of its disk or of the whole machine:
// its path and, if Linux tells, the type and mount point of its file system, and whether all of that is mounted.
func (f *Folder) Location(subfolder string) string {
	mounts, _ := procfs.GetMounts()
	return locate(realPath(filepath.Join(f.Path, subfolder)), mounts)
}

func locate(path string, mounts []*procfs.MountInfo) string {
	location, longest := path, 0
	for _, m := range mounts { // A later one hides an earlier one at the same point.
		point := strings.TrimSuffix(strings.ReplaceAll(m.MountPoint, `\040`, " "), "/") + "/"
		if strings.HasPrefix(path+"/", point) && len(point) >= longest {
			mounted := m.FSType
			if strings.Trim(m.Root, "/") != "" {
				mounted = "a folder of " + mounted
			}
			location, longest = fmt.Sprintf("%s (%s at %s)", path, mounted, filepath.Clean(point)), len(point)
		}
	}
	return location
}

// byUUID has a link to each file system that is attached to the machine, mounted or not.
const byUUID = "/dev/disk/by-uuid"

// FileSystem returns the UUID of a subfolder's file system, or "" if the machine does not tell.
func (f *Folder) FileSystem(subfolder string) string {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(f.Path, subfolder), &stat) != nil {
		return ""
	}
	return linkTo(byUUID, &stat)
}

// linkTo returns the name of a link to the device that a file is on, or "".
func linkTo(links string, file *unix.Stat_t) string {
	entries, _ := os.ReadDir(links)
	for _, e := range entries {
		var device unix.Stat_t
		if unix.Stat(filepath.Join(links, e.Name()), &device) == nil && device.Rdev == file.Dev {
			return e.Name()
		}
	}
	return ""
}

// Attached reports whether the machine has a file system that FileSystem has named.
func Attached(uuid string) bool {
	_, err := os.Stat(filepath.Join(byUUID, uuid))
	return err == nil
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
