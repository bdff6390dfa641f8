//! The hardware address of an interface's router, from Windows's own tables. Nothing is sent.

#![expect(unsafe_code, reason = "the libraries that find it send a query")]

use std::ptr::null_mut;
use std::slice;

use windows_sys::Win32::NetworkManagement::IpHelper::{
    FreeMibTable, GetIpForwardTable2, GetIpNetTable2,
};
use windows_sys::Win32::Networking::WinSock::AF_INET;

/// That of the default route through `interface`, if the host has lately exchanged anything with it.
pub fn of(interface: u32) -> Option<[u8; 6]> {
    let (mut routes, mut neighbours) = (null_mut(), null_mut());
    // SAFETY: a table that the system gives has as many rows as it says, all of IPv4, and is freed
    // once, after its last use.
    unsafe {
        (GetIpForwardTable2(AF_INET, &mut routes) == 0).then_some(())?;
        let rows = (&raw const (*routes).Table[0], (*routes).NumEntries as usize);
        let router = slice::from_raw_parts(rows.0, rows.1)
            .iter()
            .find(|it| it.InterfaceIndex == interface && it.DestinationPrefix.PrefixLength == 0)
            .map(|it| it.NextHop.Ipv4.sin_addr.S_un.S_addr);
        FreeMibTable(routes.cast());
        (GetIpNetTable2(AF_INET, &mut neighbours) == 0).then_some(())?;
        let rows = (&raw const (*neighbours).Table[0], (*neighbours).NumEntries as usize);
        let address = slice::from_raw_parts(rows.0, rows.1)
            .iter()
            .filter(|it| it.InterfaceIndex == interface && it.PhysicalAddressLength == 6)
            .find(|it| Some(it.Address.Ipv4.sin_addr.S_un.S_addr) == router)
            .and_then(|it| it.PhysicalAddress.first_chunk().copied());
        FreeMibTable(neighbours.cast());
        address.filter(|it| *it != [0; 6])
    }
}
