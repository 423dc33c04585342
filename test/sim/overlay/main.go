// Overlay makes the seeded runtime, on which a seed of package sim repeats its run exactly. It writes edited copies
// of some of Go's source files into the user's cache, and prints the path of a file for the go command's -overlay flag:
//
//	go test -overlay "$(go run ./test/sim/overlay)" ./test/sim
//
// With an argument, it writes that file instead. edits.go has the edits, and the folder added has the code that they call.
package main

import (
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed added
var addedFiles embed.FS

// goEnv is part of the output of go env.
type goEnv struct{ GOROOT, GOVERSION, GOMOD, GOMODCACHE string }

func main() {
	log.SetFlags(0)
	if err := run(os.Args[1:]); err != nil {
		log.Fatal("cannot make the seeded runtime: ", err)
	}
}

func run(args []string) error {
	var env goEnv
	text, err := exec.Command("go", "env", "-json", "GOROOT", "GOVERSION", "GOMOD", "GOMODCACHE").Output()
	if err = errors.Join(err, json.Unmarshal(text, &env)); err != nil {
		return err
	}
	files, err := sources(env)
	if err != nil {
		return err
	}
	replace := map[string]string{}
	for path, source := range files {
		if replace[path], err = store(filepath.Base(path), []byte(source)); err != nil {
			return err
		}
	}
	if text, err = json.Marshal(map[string]any{"Replace": replace}); err != nil {
		return err
	}
	if len(args) > 0 {
		return os.WriteFile(args[0], text, 0o644)
	}
	path, err := store("overlay.json", text)
	fmt.Println(path)
	return err
}

// sources returns the text of each file that is edited or added, by its path.
func sources(env goEnv) (map[string]string, error) {
	if strings.HasPrefix(env.GOROOT, env.GOMODCACHE+string(filepath.Separator)) {
		return nil, fmt.Errorf("%s was downloaded into the module cache, where Go allows no overlay: install it, and put it first on PATH", env.GOVERSION)
	}
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(env.GOROOT, "src", e.file)
		if _, read := files[path]; !read {
			text, _ := os.ReadFile(path) // A file that has gone fits no edit.
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.old); n != e.times {
			return nil, fmt.Errorf("%s of %s has %q %d times, not %d: use %s, or bring test/sim/overlay/edits.go up to date",
				e.file, env.GOVERSION, e.old, n, e.times, release)
		}
		files[path] = strings.ReplaceAll(files[path], e.old, strings.ReplaceAll(e.new, "@", e.old))
	}
	folders := map[string]string{"world.go.txt": filepath.Join(filepath.Dir(env.GOMOD), "test", "sim", "world")}
	for name, pkg := range added {
		folders[name] = filepath.Join(env.GOROOT, "src", pkg)
	}
	for name, folder := range folders {
		text, err := addedFiles.ReadFile("added/" + name)
		if err != nil {
			return nil, err
		}
		files[filepath.Join(folder, "seeded_overlay.go")] = string(text)
	}
	return files, nil
}

// store writes a file into the cache under the hash of its content, so that runs of different checkouts do not disturb each other.
func store(name string, content []byte) (path string, err error) {
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "tern", "overlay")
	if err = errors.Join(err, os.MkdirAll(folder, 0o755)); err != nil {
		return "", err
	}
	path = filepath.Join(folder, fmt.Sprintf("%.8x-%s", sha256.Sum256(content), name))
	partial := fmt.Sprint(path, ".", os.Getpid())
	if err := os.WriteFile(partial, content, 0o644); err != nil {
		return "", err
	}
	return path, os.Rename(partial, path)
}
