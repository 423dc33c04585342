package disk

import "testing"

// B3: only a disk that takes the very place of another leaves a folder where it was.
func TestAFolderIsElsewhereUnderAMissingOrWrongMount(t *testing.T) {
	const system = "26 32 0:24 / /proc rw - proc proc rw\n32 2 254:0 / / rw - ext4 /dev/vda rw\n40 32 8:1 / /mnt/my rw - ext4 /dev/sda1 rw\n"
	for name, c := range map[string]struct{ mounts, want string }{
		"its disk":              {`41 32 8:16 / /mnt/my\040disk rw - ext4 /dev/sdb rw`, "/data"},
		"a new disk":            {`57 32 8:32 / /mnt/my\040disk rw - xfs /dev/sdc rw`, "/data"},
		"no disk":               {"", "/mnt/my disk/data"},
		"a folder of the host":  {`41 32 254:0 /var/lib/pods/7/empty /mnt/my\040disk rw - ext4 /dev/vda rw`, "/var/lib/pods/7/empty/data"},
		"a mount over its disk": {"41 32 8:16 / /mnt/my\\040disk rw - ext4 /dev/sdb rw\n42 41 254:0 /tmp /mnt/my\\040disk rw - ext4 /dev/vda rw", "/tmp/data"},
		"the folder is a mount": {`41 32 8:16 / /mnt/my\040disk/data rw - ext4 /dev/sdb rw`, "/"},
	} {
		if got := withinFileSystem("/mnt/my disk/data", system+c.mounts); got != c.want {
			t.Errorf("%s: %q, and not %q", name, got, c.want)
		}
	}
	if got := withinFileSystem("/data", ""); got != "" {
		t.Errorf("without a list of mounts: %q", got)
	}
}
