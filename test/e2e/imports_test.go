package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// B349.
func TestBugAVersionLimitNeedsForceIfItsSampleSettlesNothing(t *testing.T) {
	t.Parallel()
	c, path := up(t, t.TempDir()), filepath.Join(t.TempDir(), "in.csv")
	text := []byte("key,r:v\nz,1\nz,2\nz,3\n")
	for i := range 100_000 {
		text = fmt.Appendf(text, "k%d,1\n", i)
	}
	must(t, os.WriteFile(path, text, 0o600))
	c.run("table create t r")
	c.run("import t %s", path)
	c.tern("table", "alter", "t", "--set", "r:versions=1").fails("--force")
}

// B350.
func TestBugPutTakesNoDateForMicroseconds(t *testing.T) {
	t.Parallel()
	tern(t, "put", "t", "k", "r:v=1", "--timestamp", "20270108").fails("may be a date")
}

// B601. The text is stored in the file as it is, so only the checksum shows the changed digit.
func TestBugADamagedCompressedFileStoresFalseRows(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create t f")
	var sound bytes.Buffer
	packer, err := gzip.NewWriterLevel(&sound, gzip.NoCompression)
	must(t, err)
	_, err = packer.Write([]byte("key,f:v\ntruck-1,1\n"))
	must(t, errors.Join(err, packer.Close()))
	path := filepath.Join(t.TempDir(), "in.csv.gz")
	must(t, os.WriteFile(path, bytes.Replace(sound.Bytes(), []byte("truck-1"), []byte("truck-5"), 1), 0o600))
	c.tern("import", "t", path).fails("is damaged", "has written nothing")
	must(t, os.WriteFile(path, sound.Bytes(), 0o600))
	c.run("import t %s", path)
	if rows := c.run("scan t"); !strings.Contains(rows, "truck-1") || strings.Contains(rows, "truck-5") {
		t.Errorf("the table has:\n%s", rows)
	}
}
