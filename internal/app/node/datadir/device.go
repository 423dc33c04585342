package datadir

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// device returns a digest of the serial numbers of the disks under the folder, or "" if Linux tells none.
func (f *Folder) device() string {
	var stat syscall.Stat_t
	if syscall.Fstat(int(f.lock.Fd()), &stat) != nil {
		return ""
	}
	number := uint64(stat.Dev) //nolint:unconvert // It is narrower on some systems.
	found := serials(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
	if len(found) == 0 {
		return ""
	}
	slices.Sort(found)
	sum := sha256.Sum256([]byte(strings.Join(slices.Compact(found), "\n")))
	return fmt.Sprintf("%x", sum[:6])
}

// serials returns the WWID, or else the serial number, of each disk that holds a part of the block device with a folder in sysfs.
// The identity of a logical volume or an array would not do: it is stored on the disks, and so is copied with them.
func serials(device string) (found []string) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	parts, _ := filepath.Glob(filepath.Join(device, "slaves", "*"))
	for _, part := range parts {
		found = append(found, serials(part)...)
	}
	for _, name := range []string{"wwid", "device/wwid", "serial", "device/serial"} {
		if text, _ := os.ReadFile(filepath.Join(device, name)); len(found) == 0 && strings.TrimSpace(string(text)) != "" {
			found = append(found, strings.TrimSpace(string(text)))
		}
	}
	return found
}
