package local

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/terntables/tern/internal/base/atomicfile"
)

// ManifestName is the file, in a cluster's folder, that is there while it serves.
const ManifestName = "cluster.json"

// Role is what a node does. It is also the subcommand that runs the node.
type Role string

// The roles.
const (
	Master Role = "master"
	Server Role = "server"
	Store  Role = "store"
)

// Node is one process of a cluster. Outside scripts rely on its JSON form.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	PID  int    `json:"pid"`
	// Argv starts the node again, from any folder and with any environment.
	Argv     []string `json:"argv"`
	Addr     string   `json:"addr"`
	Bigtable string   `json:"bigtable,omitempty"` // Servers only.
	HTTP     string   `json:"http"`
	Dir      string   `json:"dir"` // Empty for servers.
	Log      string   `json:"log,omitempty"`
	Domain   string   `json:"domain,omitempty"` // Its failure domain, in a manifest of several machines.
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []Node `json:"nodes"`
	// A secure cluster names the files with its authority, and with an admin's token.
	CA        string `json:"ca,omitempty"`
	TokenFile string `json:"token_file,omitempty"`
}

// Load reads a manifest.
func Load(path string) (*Manifest, error) {
	m := new(Manifest)
	if err := loadJSON(path, m); err != nil {
		return nil, err
	}
	if len(m.Seeds()) == 0 {
		return nil, fmt.Errorf("%s lists no master and no server", path)
	}
	return m, nil
}

// Save writes the manifest so that a reader sees all of it or none.
func (m *Manifest) Save(path string) error { return saveJSON(path, m) }

// WithRole returns the nodes that have a role.
func (m *Manifest) WithRole(role Role) []Node {
	var nodes []Node
	for _, n := range m.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Seeds returns the addresses at which a client can find the cluster: those of
// the masters, and then those of the servers.
func (m *Manifest) Seeds() []string {
	var seeds []string
	for _, n := range append(m.WithRole(Master), m.WithRole(Server)...) {
		seeds = append(seeds, n.Addr)
	}
	return seeds
}

func loadJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s is malformed: %w", path, err)
	}
	return nil
}

func saveJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o666)
}
