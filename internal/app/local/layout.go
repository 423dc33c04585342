package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/app/node/tuning"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/tabletserver"
)

// The ports of the first node of each role, when nothing else is asked for. The
// other nodes follow on from them.
const (
	MasterPort     = 7001
	MasterHTTPPort = 7011
	EtcdPort       = 7021
	EtcdPeerPort   = 7031
	ServerPort     = 7101
	ServerHTTPPort = 7201
	StorePort      = 7301
	StoreHTTPPort  = 7401
	BigtablePort   = 8086
)

// The size of a new cluster, when nothing else is asked for.
const (
	DefaultMasters = 1
	DefaultServers = 3
	DefaultStores  = registry.Copies
)

const (
	layoutName   = "layout.json"
	layoutFormat = 1
)

// layout is what a folder remembers from one run to the next.
type layout struct {
	Format                   int
	Masters, Servers, Stores int
	Secure                   bool           `json:",omitempty"`
	Ports                    map[string]int // By socket: see socket.key.
}

// socket is one address that a node listens on, named by the flag that sets it.
type socket struct {
	node, flag string
	usual      int // Its port in a cluster on the default ports.
}

func (s socket) key() string { return s.node + " " + s.flag }

func nodeName(role Role, i int) string { return fmt.Sprintf("%s-%d", role, i+1) }

// loadLayout returns the folder's layout, resized as the options ask.
func loadLayout(o Options) (*layout, error) {
	l := &layout{Format: layoutFormat, Ports: map[string]int{}}
	path := filepath.Join(o.Dir, layoutName)
	if err := loadJSON(path, l); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	switch {
	case l.Format != layoutFormat || l.Ports == nil:
		return nil, fmt.Errorf("%s is not in format %d: run the version that made it", path, layoutFormat)
	case l.Masters != 0 && o.Masters != 0 && o.Masters != l.Masters:
		return nil, fmt.Errorf("the cluster in %s was made with --masters %d, which cannot change: ask for that many, or use another --dir",
			o.Dir, l.Masters)
	case l.Masters != 0 && o.Secure && !l.Secure:
		return nil, fmt.Errorf("the cluster in %s was made without --secure, which cannot change: use another --dir", o.Dir)
	case o.Stores != 0 && o.Stores < l.Stores:
		return nil, fmt.Errorf("the cluster in %s keeps its data on %d stores: ask for at least that many, or use another --dir",
			o.Dir, l.Stores)
	}
	l.Secure = l.Secure || o.Secure
	l.Masters = cmp.Or(o.Masters, l.Masters, DefaultMasters)
	l.Servers = cmp.Or(o.Servers, l.Servers, DefaultServers)
	l.Stores = cmp.Or(o.Stores, l.Stores, DefaultStores)
	return l, nil
}

func (l *layout) count(role Role) int {
	return map[Role]int{Master: l.Masters, Server: l.Servers, Store: l.Stores}[role]
}

func sockets(role Role, i int) []socket {
	name := nodeName(role, i)
	switch role {
	case Master:
		return []socket{
			{name, "listen", MasterPort + i}, {name, "http", MasterHTTPPort + i},
			{name, "etcd-listen", EtcdPort + i}, {name, "peer-listen", EtcdPeerPort + i},
		}
	case Server:
		return []socket{{name, "listen", ServerPort + i}, {name, "http", ServerHTTPPort + i}, {name, "bigtable", BigtablePort + i}}
	default:
		return []socket{{name, "listen", StorePort + i}, {name, "http", StoreHTTPPort + i}}
	}
}

// reservePorts gives every socket a port: first those that can have only one,
// and then the rest.
func (l *layout) reservePorts(ctx context.Context, p *ports, bigtable int) error {
	var rest []socket
	for _, role := range []Role{Master, Server, Store} {
		for i := range l.count(role) {
			for _, s := range sockets(role, i) {
				port, advice := l.fixedPort(s, bigtable)
				if port == 0 {
					rest = append(rest, s)
				} else if err := p.require(ctx, port); err != nil {
					return fmt.Errorf("%s: %w: %s", s.node, err, advice)
				} else {
					l.Ports[s.key()] = port
				}
			}
		}
	}
	for _, s := range rest {
		port, err := p.prefer(l.preferredPort(s, bigtable))
		if err != nil {
			return err
		}
		l.Ports[s.key()] = port
	}
	return nil
}

// fixedPort returns the only port that s can have, if there is one, and what to
// do if it is taken.
func (l *layout) fixedPort(s socket, bigtable int) (port int, advice string) {
	const chooseAnother = "stop what is using it, or choose another --port (0 picks free ones)"
	switch {
	case s.flag == "peer-listen" && l.Masters > 1:
		return l.Ports[s.key()], "stop what is using it, for that is where the other masters know this one to be"
	case s.node == nodeName(Server, 0) && s.flag == "bigtable":
		return bigtable, chooseAnother
	case s.node == nodeName(Master, 0) && s.flag == "listen" && bigtable == BigtablePort:
		return MasterPort, chooseAnother // Where clients look by default.
	}
	return 0, ""
}

// preferredPort leaves the usual ports to the cluster that has the usual Bigtable port.
func (l *layout) preferredPort(s socket, bigtable int) int {
	next := bigtable + s.usual - BigtablePort
	switch last := l.Ports[s.key()]; {
	case bigtable == BigtablePort:
		return s.usual
	case bigtable != 0 && s.flag == "bigtable" && next <= math.MaxUint16:
		return next
	case last >= lowestFree && last <= highestPort:
		return last
	}
	return 0
}

func (l *layout) addr(node, flag string) string {
	if port := l.Ports[socket{node: node, flag: flag}.key()]; port != 0 {
		return loopback(port)
	}
	return ""
}

// nodes returns the cluster's nodes, none of them started.
func (l *layout) nodes(o Options) []Node {
	var etcd, peers []string
	for i := range l.Masters {
		name := nodeName(Master, i)
		etcd, peers = append(etcd, l.addr(name, "etcd-listen")), append(peers, name+"="+l.addr(name, "peer-listen"))
	}
	// The servers share the machine, and on a large one leave most of it alone.
	buffer, cache := tuning.ServerSizes(tuning.Memory() / int64(l.Servers))
	sizes := []string{fmt.Sprint("--buffer-bytes=", buffer), fmt.Sprint("--cache-bytes=", min(cache, tabletserver.DefaultCacheBytes))}
	var nodes []Node
	for _, role := range []Role{Master, Server, Store} {
		for i := range l.count(role) {
			n := l.node(o, role, i)
			switch role {
			case Master:
				if l.Masters > 1 {
					n.Argv = append(n.Argv, "--peers", strings.Join(peers, ","))
				}
				if o.Bucket != "" {
					n.Argv = append(n.Argv, "--bucket", o.Bucket)
				}
				n.Argv = append(n.Argv, "--confirm-copy") // Whoever runs tern up names the one folder that is the whole cluster.
				n.Argv = append(n.Argv, o.MasterArgs...)
			case Server:
				n.Argv = slices.Concat(n.Argv, []string{"--etcd", strings.Join(etcd, ",")}, sizes, o.ServerArgs)
			case Store:
				if o.ShareDisk {
					n.Argv = append(n.Argv, fmt.Sprint("--disk-shares=", l.Stores+1)) // One is the masters'.
				}
				n.Argv = append(append(n.Argv, "--etcd", strings.Join(etcd, ","), "--domain", n.Name), o.StoreArgs...)
			}
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// node returns a node with the flags that concern it alone.
func (l *layout) node(o Options, role Role, i int) Node {
	name := nodeName(role, i)
	n := Node{
		Name: name, Role: role, Argv: slices.Concat([]string{o.Binary}, o.PerNode[name].Under, []string{string(role), "--name", name}),
		Addr: l.addr(name, "listen"), Bigtable: l.addr(name, "bigtable"), HTTP: l.addr(name, "http"),
		Log: filepath.Join(o.Dir, "logs", name+".log"),
	}
	if role != Server {
		n.Dir = filepath.Join(o.Dir, name)
		n.Argv = append(n.Argv, "--dir", n.Dir)
	}
	if l.Secure {
		n.Argv = append(n.Argv, "--certs", machineCerts(o.Dir))
	}
	for _, s := range sockets(role, i) {
		n.Argv = append(n.Argv, "--"+s.flag, l.addr(name, s.flag))
	}
	return n
}
