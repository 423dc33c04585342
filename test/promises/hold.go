package main

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A hold is a network that keeps packets on their way to a server's own port, and delivers them later, whatever has become of their
// sender. The server's firewall drops them, and copies that were taken from its link are sent again.
type hold struct {
	to      *node
	socket  int
	picking atomic.Bool // Every connection that sends something is held from then on.
	over    atomic.Bool
	copying sync.WaitGroup
	data    [][]byte
	endings [][]byte // Those with a FIN or a reset.
}

// holdConnections holds all that the clients and the other servers send.
func holdConnections(to *node) *hold {
	const (
		everyProtocol = 0x0300 // ETH_P_ALL, in the network's order of bytes.
		vnetHeader    = 15     // PACKET_VNET_HDR. It keeps with each frame the checksum and the cutting that are still to be done.
	)
	link, err := net.InterfaceByName(to.name)
	if err != nil {
		giveUp("%v", err)
	}
	socket, err := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC, 0)
	for _, err := range []error{err,
		syscall.SetsockoptInt(socket, syscall.SOL_PACKET, vnetHeader, 1),
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 64<<20),
		syscall.SetsockoptTimeval(socket, syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &syscall.Timeval{Usec: 100_000}),
		syscall.Bind(socket, &syscall.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: link.Index}),
	} {
		if err != nil {
			giveUp("copying the packets of %s: %v", to, err)
		}
	}
	h, senders := &hold{to: to, socket: socket}, []string{clientsIP}
	for _, n := range without(members("server"), to) {
		senders = append(senders, n.ip)
	}
	h.picking.Store(true)
	h.copying.Go(func() { h.copy(senders) })
	h.rules(`add table ip cut; add set ip cut held { type ipv4_addr . inet_service; flags dynamic; }
		add chain ip cut pick { type filter hook input priority 1; }; add chain ip cut keep { type filter hook input priority 2; }
		add rule ip cut pick tcp dport 7101 ip saddr { ` + strings.Join(senders, ",") + ` } add @held { ip saddr . tcp sport }
		add rule ip cut keep tcp dport 7101 ip saddr . tcp sport @held drop`)
	return h
}

func (h *hold) rules(text string) {
	sh("nsenter --net=/run/netns/%s nft -f - <<'END'\n%s\nEND", h.to.name, text)
	h.to.ruled = true
}

func (h *hold) copy(senders []string) {
	const ipAt, fin, syn, reset = 10 + 14, 1, 2, 4
	held, buffer := map[string]bool{}, make([]byte, 1<<17)
	for !h.over.Load() {
		n, err := syscall.Read(h.socket, buffer)
		if err != nil || n < ipAt+40 || buffer[ipAt] != 0x45 || buffer[ipAt+9] != syscall.IPPROTO_TCP {
			continue
		}
		from, to, tcp := net.IP(buffer[ipAt+12:ipAt+16]).String(), net.IP(buffer[ipAt+16:ipAt+20]).String(), buffer[ipAt+20:n]
		if to != h.to.ip || binary.BigEndian.Uint16(tcp[2:]) != 7101 || !slices.Contains(senders, from) {
			continue
		}
		connection, flags := from+string(tcp[:2]), tcp[13]
		held[connection] = held[connection] || h.picking.Load()
		switch {
		case !held[connection] || flags&syn != 0:
		case flags&(fin|reset) != 0:
			h.endings = append(h.endings, bytes.Clone(buffer[:n]))
		default:
			h.data = append(h.data, bytes.Clone(buffer[:n]))
		}
	}
}

// spareNewConnections holds only those that are held already. With reset, their senders are told that they are broken, as by a
// balancer or a firewall that has forgotten them. The server is not.
func (h *hold) spareNewConnections(reset bool) {
	h.picking.Store(false)
	h.rules("flush chain ip cut pick")
	if reset {
		h.rules("insert rule ip cut keep tcp dport 7101 ip saddr . tcp sport @held reject with tcp reset")
	}
}

// release delivers what was held. The endings come a second after the data, and what the server answers meanwhile is lost.
func (h *hold) release() {
	h.over.Store(true)
	h.copying.Wait()
	h.rules(`add chain ip cut answers { type filter hook output priority 1; }; flush chain ip cut keep
		add rule ip cut answers tcp sport 7101 ip daddr . tcp dport @held drop`)
	for i, frames := range [][][]byte{h.data, h.endings} {
		sleep(float64(i))
		for _, frame := range frames {
			if _, err := syscall.Write(h.socket, frame); err == nil {
				count("packets delivered late")
			}
		}
	}
	_ = syscall.Close(h.socket)
}
