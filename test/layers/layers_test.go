// Package layers has no code, only the test of which package may import which.
package layers

import (
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/terntables/tern"

// Packages are named by their folder under internal, and "tern" is the public one.
var (
	engine      = strings.Fields("model/block lsm/memtable lsm/compaction lsm/mergeiter lsm/sstable lsm/tablet")
	fileService = strings.Fields("storage/disk storage/files storage/replication storage/witness storage/s3 storage/store storage/storefmt storage/storerpc storage/wal")
	clientSide  = strings.Fields("tern client/archive client client/locate gateway/bigtable")
	roles       = strings.Fields("master tabletserver storage/store")
	program     = strings.Fields("app/bench app/cli app/console app/httpapi app/node/datadir app/local app/node")
)

// rules hold for imports through other packages too.
var rules = []struct {
	why          string
	these, never []string
}{
	{"the engine knows nothing of the cluster", engine, slices.Concat(fileService, []string{"rpc", "rpc/wire", "meta/kv", "meta/registry", "meta/catalog"})},
	{"the file service knows nothing of tablets", fileService, strings.Fields("lsm/memtable lsm/mergeiter lsm/sstable lsm/tablet meta/catalog client tabletserver master")},
	{"a client needs only the protocol", clientSide, slices.Concat(fileService, strings.Fields("lsm/memtable lsm/sstable lsm/tablet meta/catalog meta/kv meta/registry"))},
	{"nodes meet only over the network", roles, roles},
	{"only the program assembles processes", slices.Concat(engine, fileService, clientSide, roles), append(program, "meta/etcd")},
}

// confined lists the only packages that may import certain others directly.
var confined = map[string][]string{
	"go.etcd.io/":            {"meta/etcd"},
	"github.com/minio/":      {"storage/s3"},
	"google.golang.org/grpc": {"meta/etcd", "gateway/bigtable", "app/bench"},
	"github.com/spf13/cobra": {"app/cli", "app/bench"},
	"os":                     append(strings.Fields("cmd/tern base/atomicfile rpc/certs storage/disk meta/etcd app/progress"), program...),
	"net/http":               append(strings.Fields("rpc/certs storage/s3 meta/etcd"), program...),
}

func short(path string) string {
	if path == module {
		return "tern"
	}
	return strings.TrimPrefix(strings.TrimPrefix(path, module+"/"), "internal/")
}

// imports returns what each package that is built into the program imports.
func imports(t *testing.T) map[string][]string {
	all := map[string][]string{}
	err := filepath.WalkDir("../..", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if entry.Name() == ".git" || entry.Name() == "testdata" {
			return fs.SkipDir
		}
		if p, err := build.ImportDir(dir, 0); err == nil {
			name := short(module + strings.TrimPrefix(filepath.ToSlash(dir), "../.."))
			all[name] = []string{}
			for _, path := range p.Imports {
				all[name] = append(all[name], short(path))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	maps.DeleteFunc(all, func(name string, _ []string) bool { return route(all, "cmd/tern", name) == nil })
	return all
}

// route returns a chain of imports from one package to another, or nil.
func route(all map[string][]string, from, to string) []string {
	seen := map[string]bool{}
	for queue := [][]string{{from}}; len(queue) > 0; queue = queue[1:] {
		chain := queue[0]
		if chain[len(chain)-1] == to {
			return chain
		}
		for _, next := range all[chain[len(chain)-1]] {
			if !seen[next] {
				seen[next], queue = true, append(queue, append(slices.Clone(chain), next))
			}
		}
	}
	return nil
}

func TestImportsPointOneWay(t *testing.T) {
	all := imports(t)
	for _, rule := range rules {
		for _, name := range slices.Concat(rule.these, rule.never) {
			if all[name] == nil {
				t.Errorf("the rule that %s names %s, which is not in the program", rule.why, name)
			}
		}
		for _, from := range rule.these {
			for _, to := range rule.never {
				if chain := route(all, from, to); len(chain) > 1 {
					t.Errorf("%s, but %s", rule.why, strings.Join(chain, " imports "))
				}
			}
		}
	}
}

func TestTheWorldIsReachedThroughSeams(t *testing.T) {
	under := func(path, root string) bool { return strings.HasPrefix(path+"/", strings.TrimSuffix(root, "/")+"/") }
	for name, paths := range imports(t) {
		for root, allowed := range confined {
			if slices.ContainsFunc(paths, func(path string) bool { return under(path, root) }) &&
				!slices.ContainsFunc(allowed, func(a string) bool { return under(name, a) }) {
				t.Errorf("%s imports %s, which only %v may", name, root, allowed)
			}
		}
	}
}

func TestTheArchitecturePageHasEveryPackageAboveItsImports(t *testing.T) {
	page, err := os.ReadFile("../../docs/design/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	all, rows := imports(t), map[string]int{} // Counted from 1, at the top.
	for i, row := range regexp.MustCompile("(?m)^\\|[^|]*\\| `(.*?)` \\|").FindAllStringSubmatch(string(page), -1) {
		for name := range strings.SplitSeq(row[1], "`, `") {
			if rows[name] = i + 1; all[name] == nil {
				t.Errorf("the table names %s, which is not in the program", name)
			}
		}
	}
	rowOf := func(name string) int {
		for rows[name] == 0 && strings.Contains(name, "/") {
			name = name[:strings.LastIndex(name, "/")]
		}
		return rows[name]
	}
	for name, paths := range all {
		if rowOf(name) == 0 {
			t.Errorf("the table lacks %s", name)
		}
		for _, path := range paths {
			if all[path] != nil && rowOf(path) < rowOf(name) {
				t.Errorf("%s imports %s, which is not below it in the table", name, path)
			}
		}
	}
}

func TestTheTopFoldersDependOnEachOtherInOneDirection(t *testing.T) {
	bottomUp := strings.Fields("base model observe lsm rpc client tern meta storage cluster tabletserver master gateway app cmd")
	level := func(name string) int {
		top, _, _ := strings.Cut(name, "/")
		return slices.Index(bottomUp, top)
	}
	all := imports(t)
	for name, paths := range all {
		if level(name) < 0 {
			t.Errorf("%s is in none of the top folders", name)
		}
		for _, path := range paths {
			if all[path] != nil && level(path) > level(name) {
				t.Errorf("%s imports %s, whose folder is above its own", name, path)
			}
		}
	}
}
