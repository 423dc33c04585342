package datadir

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/timeline"
)

func claim(t *testing.T, path, owner string) *Folder {
	t.Helper()
	f, err := Claim(t.Context(), path, owner)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got error %v, want one that says %q", err, words)
	}
}

func TestFolderHasOneHolderAndOneOwnerAndRemembersItsCluster(t *testing.T) {
	path := t.TempDir()
	f := claim(t, path, "store a")
	seen := timeline.Position{Generation: 1, Timeline: 2, Revision: 3}
	if err := f.Remember("first", seen); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := Claim(ctx, path, "store a")
	wantError(t, err, "in use")
	f.Release()

	_, err = Claim(t.Context(), path, "master a")
	wantError(t, err, "belongs to store a")
	wantError(t, err, "its old --name")

	f = claim(t, path, "store a")
	defer f.Release()
	if label := f.Label(); label.Cluster != "first" || label.Seen() != seen {
		t.Errorf("the label is %+v", label)
	}
}

func TestDamagedLabelIsReplacedNotBelieved(t *testing.T) {
	path := t.TempDir()
	f := claim(t, path, "store a")
	if err := f.Remember("first", timeline.Position{Timeline: 2, Revision: 100}); err != nil {
		t.Fatal(err)
	}
	f.Release()
	damaged := bytes.Replace(f.Label().encode(), []byte(":100"), []byte(":900"), 1)
	if err := os.WriteFile(f.LabelPath(), damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	f = claim(t, path, "store a")
	defer f.Release()
	if want := (Label{Owner: "store a", Earlier: true}); f.Label() != want {
		t.Errorf("got %+v, want %+v", f.Label(), want)
	}
	testkit.Check(t, f.Upgrade())
	if got, err := ReadLabel(path); err != nil || got != (Label{Owner: "store a"}) {
		t.Errorf("the new label is %+v (%v)", got, err)
	}
}

var goldenLabel = Label{Owner: "store store-1", Cluster: "7HQ2", Revision: 412}

func TestGoldenLabel(t *testing.T) {
	data := testkit.Golden(t, "testdata/LABEL-4", goldenLabel.encode())
	if got, err := decodeLabel(data); err != nil || got != goldenLabel {
		t.Errorf("read %+v, %v; want %+v", got, err, goldenLabel)
	}
	if got := goldenLabel.encode(); !bytes.Equal(got, data) {
		t.Errorf("wrote %q, want %q", got, data)
	}
}

func TestALabelOfFormat1StaysUntilTheFolderIsUpgraded(t *testing.T) {
	upgradeLabel(t, "testdata/LABEL")
}

func TestALabelOfFormat2StaysUntilTheFolderIsUpgraded(t *testing.T) {
	upgradeLabel(t, "testdata/LABEL-2")
}

func TestALabelOfFormat3StaysUntilTheFolderIsUpgraded(t *testing.T) {
	upgradeLabel(t, "testdata/LABEL-3")
}

func upgradeLabel(t *testing.T, golden string) {
	earlier, err := os.ReadFile(golden)
	testkit.Check(t, err)
	path := t.TempDir()
	testkit.Check(t, os.WriteFile(path+"/LABEL", earlier, 0o600))
	f := claim(t, path, goldenLabel.Owner)
	defer f.Release()
	want := goldenLabel
	want.Earlier = true
	got, err := ReadLabel(path)
	testkit.Check(t, err)
	testkit.Equal(t, "the label after a claim", got, want)

	testkit.Check(t, f.Upgrade())
	got, err = ReadLabel(path)
	testkit.Check(t, err)
	testkit.Equal(t, "the label after the upgrade", got, goldenLabel)
}

func FuzzLabel(f *testing.F) {
	line, _, _ := bytes.Cut(goldenLabel.encode(), []byte("\n"))
	f.Add(line)
	f.Fuzz(func(t *testing.T, line []byte) {
		label, err := decodeLabel(bytes.Join([][]byte{line, checksumLine(line)}, []byte("\n")))
		if err != nil {
			return
		}
		label.Earlier = false
		if again, err := decodeLabel(label.encode()); err != nil || again != label {
			t.Errorf("%+v came back as %+v, %v", label, again, err)
		}
	})
}

func TestRootGivesItsFilesToTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const owner = 12345
	path, outside := t.TempDir(), t.TempDir()
	f := claim(t, path, "master a")
	defer f.Release()
	err := errors.Join(os.Chown(path, owner, owner), os.Mkdir(path+"/etcd", 0o700), os.WriteFile(path+"/etcd/db", nil, 0o600),
		os.WriteFile(outside+"/secret", nil, 0o600), os.Symlink(outside, path+"/link"), f.GiveToOwner())
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]uint32{path + "/etcd": owner, path + "/etcd/db": owner, outside: 0, outside + "/secret": 0} {
		var info syscall.Stat_t
		if err := syscall.Stat(name, &info); err != nil || info.Uid != want {
			t.Errorf("%s belongs to user %d, and not to %d (%v)", name, info.Uid, want, err)
		}
	}
}
