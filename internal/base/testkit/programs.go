package testkit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// EarlierCommits wrote the stored data that this program must open, at cluster versions 1 to 7.
var EarlierCommits = []string{"54a231f", "82e4e8d6", "7329fbd1", "0b853633", "57eaad95", "5206ee07", "043d5399"}

// programDir holds what Program has built.
var programDir string

// Program returns the path of the tern under test: the one that TERN_BINARY names, or else a build of this
// checkout, with the race detector if the test has it. The package's TestMain must defer RemoveProgram.
func Program(t testing.TB) string {
	t.Helper()
	path, err := program()
	Check(t, err)
	return path
}

// RemoveProgram deletes what Program has built.
func RemoveProgram() {
	if programDir != "" {
		_ = os.RemoveAll(programDir)
	}
}

// Its calls of Stat make go test's cached result depend on the program.
var program = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("TERN_BINARY"); path != "" {
		if _, err := os.Stat(path); err != nil {
			return "", err
		}
		return filepath.Abs(path)
	}
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "tern-data"):
			err = fs.SkipDir
		case filepath.Ext(path) == ".go" || entry.Name() == "go.mod":
			_, err = os.Stat(path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	if programDir, err = os.MkdirTemp("", "tern-program-"); err != nil {
		return "", err
	}
	path := filepath.Join(programDir, "tern")
	return path, run(root, "go", "build", fmt.Sprint("-race=", Racing()), "-o", path, "./cmd/tern")
})

// Racing reports whether this test, and so its Program, has the race detector.
func Racing() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// EarlierProgram returns the path of the tern of a commit. It skips the test if this copy of the repository has no such history.
func EarlierProgram(t testing.TB, commit string) string {
	t.Helper()
	path, err := BuildEarlierProgram(commit)
	if errors.Is(err, ErrNoHistory) {
		t.Skip(err)
	}
	Check(t, err)
	return path
}

// ErrNoHistory means that the source came as an archive or a shallow clone.
var ErrNoHistory = errors.New("this copy of the repository lacks the history")

// BuildEarlierProgram returns the path of the tern of a commit, in the user's cache. The first process to ask builds it.
func BuildEarlierProgram(commit string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cache, "tern", "tern-"+commit)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	return path, buildCommit(commit, path)
}

func buildCommit(commit, path string) error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	tree, err := os.MkdirTemp("", "tern-source-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(tree) }()
	if err := run(root, "git", "archive", "-o", filepath.Join(tree, "source.tar"), commit); err != nil {
		if shallow, _ := exec.Command("git", "-C", root, "rev-parse", "--is-shallow-repository").Output(); string(shallow) != "false\n" {
			return fmt.Errorf("%w with commit %s", ErrNoHistory, commit)
		}
		return err
	}
	if err := run(tree, "tar", "-xf", "source.tar"); err != nil {
		return err
	}
	if err := run(tree, "go", "build", "-buildvcs=false", "-o", path+".new", "./cmd/tern"); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// moduleRoot finds Tern's own module, also from a test in another.
func moduleRoot() (string, error) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/terntables/tern").Output()
	return strings.TrimSpace(string(dir)), err
}

func run(dir string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, output)
	}
	return nil
}
