package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

// This file makes each node's process see a machine of its own: a boot ID, an uptime, a wall clock, a host name and a certificate.

// zoned reports whether the cluster has three failure domains and goes by host names. Otherwise each storage node is a domain, and all go by addresses.
func zoned() bool { return strings.ContainsAny(*parts, "3456") }

func (n *node) zone() int { return int(n.name[len(n.name)-1]-'0') % 3 }

// inZone returns the members of a role in one zone, or with "" those of all roles.
func inZone(zone int, role string) []*node {
	return slices.DeleteFunc(members(role), func(n *node) bool { return n.zone() != zone })
}

// at is how clients reach a port of the node.
func (n *node) at(port string) string {
	if zoned() {
		return n.name + port
	}
	return n.ip + port
}

func (n *node) file(kind string) string { return filepath.Join(*work, n.name+"."+kind) }

// boot gives the machine a new boot ID, and an uptime of under a second.
func (n *node) boot() {
	var uptime float64
	text, err := os.ReadFile("/proc/uptime")
	_, notNumber := fmt.Sscan(string(text), &uptime)
	if err := errors.Join(err, notNumber, os.WriteFile(n.file("boot"), []byte(rand.Text()), 0o644),
		os.WriteFile(n.file("id"), fmt.Appendf(nil, "%032x\n", n.name), 0o644)); err != nil {
		giveUp("booting %s: %v", n, err)
	}
	n.bootedAt = int(uptime)
}

// setClock puts the machine's wall clock ahead of the true time, by whole seconds. A running node sees that at once: see wallclock.go.txt.
func (n *node) setClock(ahead time.Duration) {
	f, err := os.OpenFile(n.file("clock"), os.O_WRONLY|os.O_CREATE, 0o644)
	if err == nil {
		err = errors.Join(binary.Write(f, binary.NativeEndian, int64(ahead/time.Second)), f.Close())
	}
	if err != nil {
		giveUp("setting the clock of %s: %v", n, err)
	}
}

// onMachine returns the command line that runs a program there. Every step execs the next, so the process is the program's.
func (n *node) onMachine(program ...string) []string {
	setUp := fmt.Sprintf(`mount --bind %s /proc/sys/kernel/random/boot_id; [ ! -e /etc/machine-id ] || mount --bind %s /etc/machine-id
		echo %s > /proc/sys/kernel/hostname; CLOCK_OFFSET_FILE=%s exec "$@"`, n.file("boot"), n.file("id"), n.host, n.file("clock"))
	return append([]string{"nsenter", "--net=/run/netns/" + n.name, "unshare", "--mount", "--propagation", "slave", "--uts",
		"--time", fmt.Sprint("--boottime=", -n.bootedAt), "sh", "-ec", setUp, "sh"}, program...)
}

// publishNames rewrites the run's own /etc/hosts, which Go's programs read again after five seconds.
// The file keeps its length, so that none of them finds it empty.
func publishNames() {
	text := "127.0.0.1 localhost\n"
	for _, n := range nodes {
		text += fmt.Sprintln(n.ip, n.name, n.host)
	}
	f, err := os.OpenFile(filepath.Join(*work, "hosts"), os.O_WRONLY, 0)
	if err == nil {
		_, err = fmt.Fprintf(f, "%-2047s\n", text)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		giveUp("%v", err)
	}
}

func certsOf(name string) string { return filepath.Join(*work, "certs", name) }
func tokenFile() string          { return filepath.Join(*work, "token") }

// certify makes the machine's certificate, for the name that clients use and the one that it advertises.
func (n *node) certify() {
	if *secure {
		sh("%s/tern certs --dir %s %s", *work, certsOf(""), strings.Join(slices.Compact([]string{n.name, n.host}), ","))
	}
}

// security returns the flag by which a node or a command has every right.
func security(machine string) string {
	if *secure {
		return "--certs=" + certsOf(machine)
	}
	return "--insecure"
}

// client is what the check's clients present. It is empty without TLS.
var client tern.Credentials

func trustAuthority() {
	sh("%s/tern certs --dir %s operator", *work, certsOf(""))
	authority, err := os.ReadFile(certsOf("ca.crt"))
	client.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	if err != nil || !client.TLS.RootCAs.AppendCertsFromPEM(authority) {
		giveUp("the authority cannot be read: %v", err)
	}
}

func createToken() {
	sh("%s/tern token create check --admin '*' %s --masters %s > %s", *work, security("operator"), joined(members("master"), (*node).addr), tokenFile())
	token, err := os.ReadFile(tokenFile())
	if err != nil {
		giveUp("%v", err)
	}
	client.Token = strings.TrimSpace(string(token))
}

// gatewayOptions are those of every connection to a Bigtable port.
func gatewayOptions(more ...grpc.DialOption) []grpc.DialOption {
	if zoned() { // Or gRPC keeps a connection to an address that nobody has any more until TCP gives up, in 15 minutes.
		more = append(more, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour, Timeout: 20 * time.Second}))
	}
	if more = append(more, grpc.WithDisableRetry()); !*secure {
		return append(more, grpc.WithTransportCredentials(insecure.NewCredentials()))
	}
	return append(more, grpc.WithTransportCredentials(credentials.NewTLS(client.TLS)), grpc.WithPerRPCCredentials(bearer{}))
}

type bearer struct{}

func (bearer) RequireTransportSecurity() bool { return true }

func (bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + client.Token}, nil
}
