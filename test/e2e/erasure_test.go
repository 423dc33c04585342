package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
)

func TestADeviceIsErasedFromTheCommandLine(t *testing.T) {
	t.Parallel()
	dir, list := t.TempDir(), filepath.Join(t.TempDir(), "devices.txt")
	c := up(t, dir)
	secret := make([]byte, 200) // Random bytes are stored as they are.
	_, _ = rand.Read(secret)
	stored := func() (found bool) {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // Or it is a folder, or has just been deleted.
			found = found || bytes.Contains(data, secret[80:104])
			return nil
		})
		return found
	}
	c.run("table create t r --cut m")
	c.tern("put", "t", "truck-7#1", "r:place="+keys.Escape(secret)).succeeds()
	for _, key := range []string{"car-1#1", "truck-70#1", "truck-8#1"} {
		c.run("put t %s r:place=depot", key)
	}
	c.run("backup create t monday")
	equal(t, "the record", c.run("table drops t --json"), "")

	testkit.Check(t, os.WriteFile(list, []byte("truck-7#\n\ncar-1#\n"), 0o600))
	c.tern("table", "drop-rows", "t", "--prefixes", list).fails("line 2", "empty")
	c.tern("table", "drop-rows", "t", "--prefixes", list, "--prefix", "a").fails("either")
	c.tern("compact", "t", "--prefix", "").fails("--prefix is empty")
	c.tern("table", "drops", "missing").fails("no table")
	contains(t, "the count", c.run("count t --json"), `"rows":4`)

	testkit.Check(t, os.WriteFile(list, []byte("\ufefftruck-7#\r\ncar-1#\r\n"), 0o600))
	c.run("table drop-rows t --prefixes %s", list)
	contains(t, "the count", c.run("count t --json"), `"rows":2`)
	contains(t, "the record", c.run("table drops t --json"),
		`"who":"127.0.0.1"`, `"what":{"prefixes":["car-1#","truck-7#"],"ranges":[]}`, `"complete":true,"erased":false`, `"backups":["monday"]`)
	contains(t, "the record", c.run("table drops t"), "2 prefixes, from car-1#", "not yet", "backup monday")

	said := c.run("backup restore monday again")
	contains(t, "a restore", said, "Restored table again", "by 1 drop", "Repeat them in again")
	contains(t, "the restored count", c.run("count again --json"), `"rows":4`)
	_, advice, _ := strings.Cut(said, "in full: tern ")
	var later struct{ What struct{ Prefixes []string } }
	testkit.Check(t, json.Unmarshal([]byte(c.run("%s", strings.TrimSpace(advice))), &later))
	equal(t, "the prefixes to repeat", strings.Join(later.What.Prefixes, " "), "car-1# truck-7#")
	c.run("table drop again")

	place := filepath.Join(t.TempDir(), "monday") // B1066.
	c.run("backup copy-out monday %s", place)
	contains(t, "a copy-in", c.run("backup copy-in %s copied", place), "Restored table copied: 4 cells", "by 1 drop", "Repeat them in copied")
	contains(t, "its JSON", c.run("backup copy-in %s other --json", place), `"cells":4`, `"later_drops":[{`)
	c.run("table drop other")
	contains(t, "the record", c.run("table drops t --json"), `"restored_tables":["copied"]`)
	c.run("table drop-rows copied --prefix car")
	contains(t, "the copy's record", c.run("table drops copied --json"), `"backups":["monday"]`, `"restored_tables":["t"]`)
	c.run("table drop copied")
	c.run("backup delete monday")

	if !stored() {
		t.Fatal("this test cannot find the value")
	}
	c.run("compact t --prefixes %s", list)
	for began := time.Now(); !strings.Contains(c.run("table drops t --json"), `"erased":true`); time.Sleep(time.Second) {
		if time.Since(began) > 5*time.Minute {
			t.Fatal(c.run("table drops t"))
		}
	}
	if stored() {
		t.Error("the value is still on the disks")
	}
	contains(t, "the count", c.run("count t --json"), `"rows":2`)
}
